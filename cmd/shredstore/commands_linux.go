package main

import "github.com/harbornote/shredstore/internal/cli"

var newRootCommand = cli.NewRootCommand
