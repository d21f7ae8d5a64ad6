package history

// applyBatch is applyOperation for a Batch. Every condition is decided in s, the state before the batch.
func (s objects) applyBatch(batch *Operation) (bool, objects) {
	status := s.decideBatch(batch.Steps)
	isPossible := status == batch.Reply.Status || batch.Reply.IsIndeterminate()
	if status != OK || !isPossible {
		return isPossible, s
	}
	next := s
	applyWrite := func(write Request) {
		_, next = next.applyOperation(&Operation{Request: write, Reply: Reply{Status: OK}})
	}
	for _, step := range batch.Steps {
		if step.Kind == Rename {
			source, _ := s.findVersion(&Request{Name: step.Source})
			applyWrite(Request{Kind: Delete, Name: step.Source, IsVersioned: step.IsVersioned})
			step.Kind, step.ETag, step.Tag = Put, source.etag, source.tag
		}
		applyWrite(step)
	}
	return true, next
}

func (s objects) decideBatch(steps []Request) Status {
	for index := range steps {
		step := &steps[index]
		if source, _ := s.findVersion(&Request{Name: step.Source}); step.Kind == Rename && source.etag == "" {
			return NotFound
		}
		if s.decideWrite(step) != OK {
			return PreconditionFailed
		}
	}
	return OK
}
