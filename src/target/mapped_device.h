#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/posix/address.h"
#include "runtime/posix/detached_process.h"
#include "target/host_access.h"

namespace spindown::target {

struct NbdSource {
  HostPort gateway;
  std::string export_name;
  std::string tls_directory;  // Empty: no TLS.
};

// Completes one handshake, and so fails as MappedDevice::Connect would.
Result<> ProbeSource(const NbdSource& source);

// The block device below a target: a device-mapper device on top of an NBD device of qemu-nbd.
//
// An NBD connection keeps its size and its export name, and a target cannot change its device
// without failing requests. The mapping lets a new connection replace the old one below a running
// target. The state is in the kernel and in /run, so an object holds none.
class MappedDevice {
 public:
  explicit MappedDevice(const std::string& serial) : name_("spindown-" + serial) {}

  // Empty if the device does not exist. Unlike those in /dev/mapper, this path needs no udev.
  Path FindPath() const;
  bool IsConnected() const;

  // Keeps a connection with at least `min_size` bytes, whatever its source. Otherwise it replaces
  // the connection, and only delays the requests meanwhile.
  Result<> Connect(const NbdSource& source, uint64_t min_size) const;
  // Fails the pending requests, and every later one.
  Result<> Disconnect() const;
  // Creates a device that fails every request. Requires that it is not connected.
  Result<> MapToErrors(uint64_t size) const;
  // Requires that it is not connected, and that no target has it open.
  Result<> Remove() const;

 private:
  // Each of the two slots can have a qemu-nbd. Both have one only during a replacement.
  static constexpr int kSlotCount = 2;

  Path GetRunPath(int slot, std::string_view suffix) const;
  // Returns the sysfs directory of the slot's NBD device, or an empty path.
  Path FindNbdDevice(int slot) const;
  Result<Path> StartClient(int slot, const NbdSource& source) const;
  Result<> StopClient(int slot) const;
  Result<> LoadTable(const std::string& table) const;

  std::string name_;
};

}  // namespace spindown::target
