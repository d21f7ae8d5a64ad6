// Package simulation runs the rules for sealing, deleting and repairing volumes from a seed. The
// replicas are protocol.Replica, and the controller is volumes.Tracker and volumes.State, as on a
// node. Messages are lost, repeated and delayed; nodes crash; and disks are wiped, damaged and rolled back.
package simulation
