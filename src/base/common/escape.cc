#include "base/common/escape.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/utf.hpp>

namespace shoal {

std::string escape_name(std::string_view bytes) {
  namespace utf = boost::locale::utf;
  if (std::ranges::all_of(bytes, [](char byte) { return byte >= ' ' && byte <= '~' && byte != '\\'; }))
    return std::string(bytes);
  std::string text;
  for (const char* position = bytes.begin(); position != bytes.end();) {
    const char* next = position;
    const utf::code_point code_point = utf::utf_traits<char>::decode(next, bytes.end());
    const bool is_control = code_point < 0x20 || (code_point >= 0x7f && code_point < 0xa0);
    if (!utf::is_valid_codepoint(code_point) || is_control || code_point == '\\') {
      text += fmt::format("\\x{:02x}", static_cast<unsigned char>(*position++));
    } else {
      text.append(position, next);
      position = next;
    }
  }
  return text;
}

}  // namespace shoal
