package cli

import (
	"fmt"

	"github.com/harbornote/shredstore/client"
)

// loadClientConfig reads the endpoints and credential from the environment.
func loadClientConfig() (client.Config, error) {
	config, err := client.LoadEnvironment()
	if err != nil {
		return config, fmt.Errorf("%w; for a cluster started with 'shredstore dev --dir DIR', run: . DIR/env", err)
	}
	return config, nil
}

// newClient returns a client for the cluster that the environment names.
func newClient() (*client.Client, error) {
	config, err := loadClientConfig()
	if err != nil {
		return nil, err
	}
	return client.New(config)
}
