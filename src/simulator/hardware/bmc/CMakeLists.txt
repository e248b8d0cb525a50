spindown_add_module(bmc_simulator DEPENDS spindown_deployment spindown_redfish
                                          spindown_simulator_hardware
                                  TEST_DEPENDS spindown_runtime_virtual)
