// Answers layout requests from one storage server's view, so that clients never need the configuration store.
#pragma once

#include "proto/set_service.pb.h"
#include "protocol/volume_layout.h"
#include "rpc/transport.h"

namespace shoal {

class LayoutService {
 public:
  LayoutService(Transport& transport, const VolumeLayout& layout);
  LayoutService(const LayoutService&) = delete;
  LayoutService& operator=(const LayoutService&) = delete;
  ~LayoutService();

  void set_usage(pb::VolumeUsage usage) { usage_ = std::move(usage); }

 private:
  Transport& transport_;
  pb::VolumeUsage usage_;
};

}  // namespace shoal
