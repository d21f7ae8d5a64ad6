package controller

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestStatusListsEveryKeyMemberAndNoReplacedNode(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		keyStatus := &keyapi.Status{Members: []keyapi.MemberStatus{{Name: "down-member"}, {Name: "unannounced", Reachable: true}}}
		var names []string
		c := startTestCluster(t)
		c.waitUntilLeaderSatisfies("the nodes are listed", func(l *leader) bool {
			o, err := l.observeRecent(c.ctx)
			if err != nil {
				return false
			}
			for _, node := range o.followKeyMembers([]adminapi.NodeStatus{
				{Name: "down-member", Role: "key", State: adminapi.NodeActive},
				{Name: "replaced", Role: "key", State: adminapi.NodeActive},
				{Name: "running-candidate", Role: "key", State: adminapi.NodeActive, IsUp: true},
				{Name: "down-storage", Role: "storage", State: adminapi.NodeActive},
			}, keyStatus) {
				names = append(names, node.Name)
			}
			return true
		})
		if expected := []string{"down-member", "unannounced", "running-candidate", "down-storage"}; !slices.Equal(names, expected) {
			t.Errorf("names = %v, expected %v", names, expected)
		}
	})
}
