#include "base/settings/quantity.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <optional>
#include <span>

#include "base/common/escape.h"

namespace shoal {
namespace {

struct Unit {
  std::string_view symbol;
  std::uint64_t factor;
  const char* spellings;  // Separated by commas.
};

// Each table is in descending order. A size is converted to lower case before it is parsed.
constexpr auto kBinarySizeUnits = std::to_array<Unit>({{"EiB", kGiB << 30, "e,ei,eib"},
                                                       {"PiB", kGiB << 20, "p,pi,pib"},
                                                       {"TiB", kGiB << 10, "t,ti,tib"},
                                                       {"GiB", kGiB, "g,gi,gib"},
                                                       {"MiB", kMiB, "m,mi,mib"},
                                                       {"KiB", kKiB, "k,ki,kib"},
                                                       {"B", 1, ",b"}});
constexpr auto kDecimalSizeUnits = std::to_array<Unit>({{"EB", std::exa::num, "eb"},
                                                        {"PB", std::peta::num, "pb"},
                                                        {"TB", std::tera::num, "tb"},
                                                        {"GB", std::giga::num, "gb"},
                                                        {"MB", std::mega::num, "mb"},
                                                        {"kB", std::kilo::num, "kb"}});
constexpr auto kDurationUnits = std::to_array<Unit>({{"d", 24h / 1ns, "d,day,days"},
                                                     {"h", 1h / 1ns, "h,hr,hrs,hour,hours"},
                                                     {"m", 1min / 1ns, "m,min,mins,minute,minutes"},
                                                     {"s", 1s / 1ns, "s,sec,secs,second,seconds"},
                                                     {"ms", 1ms / 1ns, "ms,msec"},
                                                     {"us", 1us / 1ns, "us,usec,\u00b5s,\u03bcs"},
                                                     {"ns", 1, "ns,nsec"}});
// Parsed, and never printed.
constexpr auto kWeekUnits = std::to_array<Unit>({{"w", 7 * 24h / 1ns, "w,week,weeks"}});

// Leaves room to add a duration to a time, or to multiply a size by a small factor.
constexpr std::uint64_t kMaxQuantity = std::uint64_t{1} << 60;
constexpr std::size_t kMaxQuotedSize = 64;

// A number and its unit, such as "1.5 GiB".
struct Term {
  std::string_view integer_digits;
  std::string_view fraction_digits;
  std::string_view suffix;
};

std::string_view consume_prefix(std::string_view& text, std::size_t size) {
  const std::string_view prefix = text.substr(0, size);
  text.remove_prefix(prefix.size());
  return prefix;
}

std::string_view consume_digits(std::string_view& text) {
  return consume_prefix(text, text.find_first_not_of("0123456789"));
}

void skip_spaces(std::string_view& text) { consume_prefix(text, text.find_first_not_of(' ')); }

// Returns nothing unless `text` starts with a number.
std::optional<Term> consume_term(std::string_view& text) {
  skip_spaces(text);
  Term term{.integer_digits = consume_digits(text)};
  const bool has_point = text.starts_with('.');
  if (has_point) {
    text.remove_prefix(1);
    term.fraction_digits = consume_digits(text);
  }
  if ((has_point ? term.fraction_digits : term.integer_digits).empty()) return std::nullopt;
  skip_spaces(text);
  term.suffix = consume_prefix(text, text.find_first_of("0123456789 "));
  skip_spaces(text);
  return term;
}

std::optional<std::uint64_t> find_factor(std::string_view suffix,
                                         std::initializer_list<std::span<const Unit>> tables) {
  for (const std::span<const Unit> units : tables) {
    for (const Unit& unit : units) {
      for (const auto spelling : absl::StrSplit(unit.spellings, ',')) {
        if (std::ranges::equal(spelling, suffix)) return unit.factor;
      }
    }
  }
  return std::nullopt;
}

// Rounds down, without floating-point error. Any result above kMaxQuantity becomes kMaxQuantity + 1.
// Returns nothing for a fraction of the smallest unit: 0 disables most limits, so nothing may round to it.
std::optional<std::uint64_t> evaluate_term(const Term& term, std::uint64_t factor) {
  std::uint64_t value = 0;
  for (const char digit : term.integer_digits) {
    value = std::min(value * 10, kMaxQuantity + 1) + (digit - '0') * factor;
    value = std::min(value, kMaxQuantity + 1);
  }
  std::uint64_t fraction = 0;
  for (std::size_t index = term.fraction_digits.size(); index > 0; --index)
    fraction = (fraction + (term.fraction_digits[index - 1] - '0') * factor) / 10;
  const bool has_fraction = term.fraction_digits.find_first_not_of('0') != std::string_view::npos;
  if (has_fraction && (factor == 1 || value + fraction == 0)) return std::nullopt;
  return std::min(value + fraction, kMaxQuantity + 1);
}

Error make_quantity_error(std::string_view kind, std::string_view text, std::string_view reason) {
  return make_error(ErrorCode::kInvalidArgument, "invalid {} \"{}{}\": {}", kind,
                    escape_name(text.substr(0, kMaxQuotedSize)), text.size() > kMaxQuotedSize ? "..." : "",
                    reason);
}

std::string format_quantity(std::uint64_t value, std::span<const Unit> units) {
  const Unit& unit =
      *std::ranges::find_if(units, [value](const Unit& entry) { return value % entry.factor == 0; });
  return fmt::format("{}{}", value / unit.factor, unit.symbol);
}

}  // namespace

Result<std::uint64_t> parse_size(std::string_view text) {
  const std::string lower_text = absl::AsciiStrToLower(std::string(text));
  std::string_view input = lower_text;
  const std::optional<Term> term = consume_term(input);
  const auto factor = term ? find_factor(term->suffix, {kBinarySizeUnits, kDecimalSizeUnits}) : std::nullopt;
  if (!term || !factor || !input.empty()) {
    return make_quantity_error("size", text,
                               "expected a byte count, or a number and a unit such as 512M, 1.5TiB or 16TB");
  }
  const std::optional<std::uint64_t> size = evaluate_term(*term, *factor);
  if (!size) return make_quantity_error("size", text, "it has a fraction of a byte");
  if (*size > kMaxQuantity) return make_quantity_error("size", text, "it exceeds the maximum of 1EiB");
  return *size;
}

Result<Duration> parse_duration(std::string_view text) {
  if (text == "0") return Duration::zero();
  std::string_view input = text;
  std::uint64_t sum = 0;
  std::uint64_t previous_factor = UINT64_MAX;
  do {
    const std::optional<Term> term = consume_term(input);
    const auto factor = term ? find_factor(term->suffix, {kDurationUnits, kWeekUnits}) : std::nullopt;
    if (!term || !factor) {
      return make_quantity_error(
          "duration", text,
          "expected numbers with the units w, d, h, m, s, ms, us or ns, such as 30s or 1h30m");
    }
    if (*factor >= std::exchange(previous_factor, *factor))
      return make_quantity_error("duration", text, "each unit must be smaller than the previous one");
    const std::optional<std::uint64_t> count = evaluate_term(*term, *factor);
    if (!count) return make_quantity_error("duration", text, "it has a fraction of a nanosecond");
    sum += *count;
    if (sum > kMaxQuantity)
      return make_quantity_error("duration", text, "it exceeds the maximum of 36 years");
  } while (!input.empty());
  return Duration(sum);
}

std::string format_size(std::uint64_t size) {
  return size == 0 ? "0B" : format_quantity(size, kBinarySizeUnits);
}

std::string format_duration(Duration duration) {
  return duration == 0s ? "0s" : format_quantity(duration.count(), kDurationUnits);
}

}  // namespace shoal
