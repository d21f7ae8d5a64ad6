// Package adminapi defines the requests, responses and limits of the user, erasure
// and administration API. Servers use it directly, and package client exports each
// name as an alias, so a change here changes the public Go API. The controller and the
// key service store some of these types as JSON, so their JSON names must not change.
package adminapi
