// Answers Service::kSet while a storage server has no SetService. The sender of such a request may take this
// server for a member of a set that it has left, and needs a newer layout.
#pragma once

#include "protocol/volume_layout.h"
#include "rpc/transport.h"

namespace shoal {

class SpareService {
 public:
  SpareService(Transport& transport, const VolumeLayout& layout);
  SpareService(const SpareService&) = delete;
  SpareService& operator=(const SpareService&) = delete;
  ~SpareService();

  // A SetService replaces the handler, so call this again after its destruction.
  void register_handler();

 private:
  Transport& transport_;
  const VolumeLayout& layout_;
};

}  // namespace shoal
