#pragma once

#include "base/config/controller_config.h"
#include "base/config/disk_config.h"
#include "base/config/gateway_config.h"
#include "base/config/logger_config.h"
#include "base/config/manager_config.h"
#include "base/config/network_config.h"
#include "base/config/node_config.h"
#include "base/config/policy_config.h"

namespace spindown {

// All settings of a cluster or a simulation.
struct Config {
  double time_scale = 1;
  DiskConfig disk;
  NodeConfig node;
  LoggerConfig logger;
  ManagerConfig manager;
  GatewayConfig gateway;
  ControllerConfig controller;
  PolicyConfig policy;
  NetworkConfig network;

  void VisitSettings(SettingVisitor& visitor) {
    visitor.VisitNumber("cluster.time_scale", time_scale, {0.01, 1000},
                        "Divisor of hardware delays and policy timers.");
    disk.VisitSettings(visitor);
    node.VisitSettings(visitor);
    logger.VisitSettings(visitor);
    manager.VisitSettings(visitor);
    gateway.VisitSettings(visitor);
    controller.VisitSettings(visitor);
    policy.VisitSettings(visitor);
    network.VisitSettings(visitor);
  }
};

}  // namespace spindown
