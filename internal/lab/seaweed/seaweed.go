// Package seaweed runs SeaweedFS on loopback, as a real server of S3 for tests.
package seaweed

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// The keys that the server takes.
const (
	AccessKey = "test-access-key"
	SecretKey = "test-secret-key"
)

// Start returns the URL of an empty bucket, which lasts as long as the test. It skips the test if weed is not installed.
func Start(t testing.TB) string {
	t.Helper()
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("SeaweedFS is not installed")
	}
	// It cannot pick its own ports, and another test may take one before it does.
	for tries := 1; ; tries++ {
		addr, err := launch(t)
		if err == nil {
			return "http://" + addr + "/backups"
		} else if tries == 3 {
			t.Fatal(err)
		}
	}
}

func launch(t testing.TB) (addr string, _ error) {
	dir := t.TempDir()
	config := fmt.Sprintf(`{"identities":[{"name":"owner","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin"]}]}`, AccessKey, SecretKey)
	if err := os.WriteFile(filepath.Join(dir, "s3.json"), []byte(config), 0o600); err != nil {
		return "", err
	}
	args := []string{"-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.peers=none", "-master.telemetry=false", "-master.volumeSizeLimitMB=1024",
		"-volume.max=100", "-volume.minFreeSpace=0", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"}
	var held []net.Listener
	for _, flag := range strings.Fields("master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port.grpc s3.port") {
		socket, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return "", err
		}
		held, addr = append(held, socket), socket.Addr().String()
		args = append(args, fmt.Sprintf("-%s=%d", flag, socket.Addr().(*net.TCPAddr).Port))
	}
	for _, socket := range held {
		socket.Close()
	}
	var log strings.Builder
	server := exec.Command("weed", args...)
	server.Dir, server.Stderr = dir, &log
	if err := server.Start(); err != nil {
		return "", err
	}
	running, ended := context.WithCancel(context.Background())
	go func() {
		_ = server.Wait()
		ended()
	}()
	stop := func() {
		_ = server.Process.Kill()
		<-running.Done()
		for _, socket := range held { // It puts a Unix socket beside each port of gRPC, and no flag moves those.
			left, _ := filepath.Glob(fmt.Sprintf("/tmp/seaweedfs-*-%d.sock", socket.Addr().(*net.TCPAddr).Port))
			for _, path := range left {
				_ = os.Remove(path)
			}
		}
	}
	t.Cleanup(stop)
	if err := makeBucket(running, addr); err != nil {
		stop()
		return "", fmt.Errorf("SeaweedFS did not start: %w\n%s", err, log.String()[max(0, log.Len()-2000):])
	}
	return addr, nil
}

// makeBucket returns once the server can store a file.
func makeBucket(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	client, err := minio.New(addr, &minio.Options{Creds: credentials.NewStaticV4(AccessKey, SecretKey, ""), Region: "us-east-1", MaxRetries: 1})
	if err != nil {
		return err
	}
	for {
		_ = client.MakeBucket(ctx, "backups", minio.MakeBucketOptions{}) // It may be there from the last try.
		_, err := client.PutObject(ctx, "backups", "ready", strings.NewReader("ready"), 5, minio.PutObjectOptions{})
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}
