package pki

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/require"
)

// connectToNewEdge reports whether client resumes its session at a new process with directory, whose clock reads now.
func connectToNewEdge(t *testing.T, client *tls.Config, directory string, now time.Time) (didResume bool) {
	store := openStore(t, directory, edgeNode)
	server := store.NewServerConfig()
	server.Time = func() time.Time { return now }
	store.ShareSessionTickets(server)
	clientEnd, serverEnd := net.Pipe()
	defer clientEnd.Close()
	go func() {
		_ = tls.Server(serverEnd, server).Handshake()
		_ = serverEnd.Close()
	}()
	connection := tls.Client(clientEnd, client)
	_, err := io.ReadAll(connection)
	require.NoError(t, err)
	return connection.ConnectionState().DidResume
}

func createTicketHolder(t *testing.T, directory string, now time.Time) *tls.Config {
	client := &tls.Config{InsecureSkipVerify: true, ServerName: "example.com", ClientSessionCache: tls.NewLRUClientSessionCache(1)}
	connectToNewEdge(t, client, directory, now)
	return client
}

func TestSessionTicketsResumeAtOtherEdgesUntilTheirKeyRotatesOut(t *testing.T) {
	directory := createDirectory(t)
	issuedAt := time.Now().Truncate(ticketKeyPeriod)
	for age, expected := range map[time.Duration]bool{-time.Second: true, 0: true, 23 * time.Hour: true, 24 * time.Hour: false} {
		if actual := connectToNewEdge(t, createTicketHolder(t, directory, issuedAt), directory, issuedAt.Add(age)); actual != expected {
			t.Errorf("resumption with a ticket of age %v is %t, expected %t", age, actual, expected)
		}
	}
	if connectToNewEdge(t, createTicketHolder(t, directory, issuedAt), createDirectory(t), issuedAt) {
		t.Error("an edge of another deployment resumed the session")
	}
}

func TestSessionTicketsEndWithTheDirectiveKey(t *testing.T) {
	directory, now := createDirectory(t), time.Now()
	steps := []RotationStep{StepAdd, StepActivate, StepRetire}
	var clients []*tls.Config
	for range steps {
		clients = append(clients, createTicketHolder(t, directory, now))
	}
	for index, step := range steps {
		require.NoError(t, Rotate(directory, string(DirectiveKey), step, testNodes))
		if actual, expected := connectToNewEdge(t, clients[index], directory, now), step != StepRetire; actual != expected {
			t.Errorf("resumption after the step %s is %t, expected %t", step, actual, expected)
		}
	}
}
