package launcher

import (
	"cmp"
	"fmt"
	"syscall"

	"kiwara.example/steer/internal/config"
)

// Ports reserves free loopback ports until Close. The zero value is ready for use.
//
// A reservation is a socket that is bound but does not listen. The kernel gives its port to nobody else, even while
// the node that listens there is down, and it refuses connections meanwhile as it would for a dead machine's process.
type Ports struct{ sockets []int }

// Reserve returns the address of a newly reserved port.
func (p *Ports) Reserve() (string, error) {
	syscall.ForkLock.RLock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(socket)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return "", fmt.Errorf("reserve a port: %w", err)
	}
	p.sockets = append(p.sockets, socket)
	bindErr := syscall.Bind(socket, &syscall.SockaddrInet4{})
	optionErr := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	bound, nameErr := syscall.Getsockname(socket)
	if err := cmp.Or(bindErr, optionErr, nameErr); err != nil {
		return "", fmt.Errorf("reserve a port: %w", err)
	}
	return fmt.Sprintf("127.0.0.1:%d", bound.(*syscall.SockaddrInet4).Port), nil
}

// Close releases all reservations.
func (p *Ports) Close() {
	for _, socket := range p.sockets {
		_ = syscall.Close(socket)
	}
	p.sockets = nil
}

// AssignAddresses sets each address that node needs and lacks to a result of allocate.
func AssignAddresses(node *config.Node, allocate func() (string, error)) (err error) {
	var addresses []*string
	if !node.IsPool {
		addresses = append(addresses, &node.Address, &node.AdminAddress)
	}
	if node.Role == config.RoleEdge || node.Role == config.RolePopAgent {
		addresses = append(addresses, &node.PublicAddress)
	}
	for _, address := range addresses {
		if *address == "" {
			*address, err = allocate()
			if err != nil {
				return err
			}
		}
	}
	return nil
}
