millrace_layer(backup USES millrace_catalog millrace_feed millrace_window millrace_upgrade millrace_runtime pugixml
               TEST_USES millrace_sim_runtime ORDER store archive node command legacy
               PRECOMPILE catalog/replication/client.h partition/clock/protocol.h partition/replica/image.h)
