package main

import (
	"io"
	"math/rand/v2"
	"net"
	"time"
)

const (
	exchangeTimeout    = 10 * time.Second
	maxIdleConnections = 16
)

var (
	message         [1024]byte
	acknowledgement [1]byte
)

// hop is a set of relays. Each connection carries one message at a time.
type hop struct {
	addresses       []string
	idleConnections []chan net.Conn
	fanOut          int
}

func newHop(addresses []string, fanOut int) *hop {
	h := &hop{addresses: addresses, fanOut: min(max(fanOut, 1), len(addresses))}
	for range addresses {
		h.idleConnections = append(h.idleConnections, make(chan net.Conn, maxIdleConnections))
	}
	return h
}

// forwardMessage returns nil once one of fanOut random relays has answered.
func (h *hop) forwardMessage() (err error) {
	results := make(chan error, h.fanOut)
	for _, index := range rand.Perm(len(h.addresses))[:h.fanOut] {
		go func() { results <- h.sendMessage(index) }()
	}
	for range h.fanOut {
		if err = <-results; err == nil {
			break
		}
	}
	return err
}

func (h *hop) sendMessage(index int) (err error) {
	var connection net.Conn
	select {
	case connection = <-h.idleConnections[index]:
	default:
		if connection, err = net.DialTimeout("tcp", h.addresses[index], exchangeTimeout); err != nil {
			return err
		}
	}
	if err := exchangeMessage(connection); err != nil {
		connection.Close()
		return err
	}
	select {
	case h.idleConnections[index] <- connection:
	default:
		connection.Close()
	}
	return nil
}

func exchangeMessage(connection net.Conn) error {
	if err := connection.SetDeadline(time.Now().Add(exchangeTimeout)); err != nil {
		return err
	}
	if _, err := connection.Write(message[:]); err != nil {
		return err
	}
	_, err := io.ReadFull(connection, make([]byte, len(acknowledgement)))
	return err
}

// relayMessages acknowledges each message once next has, until listener fails.
func relayMessages(listener net.Listener, next *hop) error {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer connection.Close()
			received := make([]byte, len(message))
			for {
				if _, err := io.ReadFull(connection, received); err != nil || next.forwardMessage() != nil {
					return
				}
				if _, err := connection.Write(acknowledgement[:]); err != nil {
					return
				}
			}
		}()
	}
}
