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
	stack := p.endpointStacks[p.lastEndpoint]
	p.endpointStacks[p.lastEndpoint] = stack[:len(stack)-1]
	p.count--
	return stack[len(stack)-1]
}
