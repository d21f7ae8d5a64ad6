package bench

// idlePool holds the indexes of idle connections, and balances load by least
// connections. A single stack would send the most requests to the slowest endpoint
// (journal/real-network.md).
type idlePool struct {
	endpointStacks [][]int
	count          int
	// lastEndpoint breaks ties in rotation.
	lastEndpoint int
}

func newIdlePool(endpointCount int) idlePool {
	return idlePool{endpointStacks: make([][]int, max(endpointCount, 1))}
}

func (p *idlePool) addConnection(index, endpointNumber int) {
	stack := &p.endpointStacks[endpointNumber%len(p.endpointStacks)]
	*stack = append(*stack, index)
	p.count++
}

// takeConnection removes the newest connection of the endpoint that has the most
// idle ones. count must be positive.
func (p *idlePool) takeConnection() int {
	endpointCount := len(p.endpointStacks)
	first := (p.lastEndpoint + 1) % endpointCount
	p.lastEndpoint = first
	for offset := 1; offset < endpointCount; offset++ {
		if endpoint := (first + offset) % endpointCount; len(p.endpointStacks[endpoint]) > len(p.endpointStacks[p.lastEndpoint]) {
			p.lastEndpoint = endpoint
		}
	}
	return p.takeEndpointConnection(p.lastEndpoint)
}

func (p *idlePool) hasEndpointConnection(endpoint int) bool {
	return len(p.endpointStacks[endpoint]) > 0
}

// takeEndpointConnection removes the newest connection of an endpoint that has one.
func (p *idlePool) takeEndpointConnection(endpoint int) int {
	stack := p.endpointStacks[endpoint]
	p.endpointStacks[endpoint] = stack[:len(stack)-1]
	p.count--
	return stack[len(stack)-1]
}
