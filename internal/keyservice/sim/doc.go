// Package sim tests the key service in a seeded, single-threaded simulation.
//
// The simulated nodes run the real driver, state machine, key tree, seal stores and
// key archive format over etcd's Raft. The tasks, the clock, the disks and the network
// are simulated, and so are the gateways and storage partitions. An oracle pools
// every wrapped key and share that was ever proposed, and checks after every
// receipt that the surviving seal keys do not reach an erased user.
//
// A failure names its seed. SHREDSTORE_SIM_SEED=N replays that seed with a trace,
// and SHREDSTORE_LONG_TESTS=1 runs 300 seeds from N on, without a trace.
package sim
