//go:build !linux

package main

import "github.com/harbornote/shredstore/internal/cli/offline"

var newRootCommand = offline.NewRootCommand
