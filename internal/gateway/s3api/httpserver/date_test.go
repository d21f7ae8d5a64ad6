package httpserver

import (
	"bufio"
	"net/http"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestDateIsNoEarlierThanTheRequest(t *testing.T) {
	nextSecond := time.Now().Truncate(time.Second).Add(2 * time.Second)
	// A start at this time puts the server's last periodic work of the second just before its end.
	time.Sleep(time.Until(nextSecond.Add(-time.Second - samplingInterval/5)))
	address := startEchoServer(t)
	time.Sleep(time.Until(nextSecond))
	response, err := http.ReadResponse(bufio.NewReader(sendRequest(t, address, "/")), nil)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if date := testutil.RequireValue(http.ParseTime(response.Header.Get("Date"))); date.Before(nextSecond) || date.After(time.Now()) {
		t.Errorf("Date = %v, expected a time from %v until now", date, nextSecond)
	}
}
