package place

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// partBytes is what an upload holds in memory. S3 takes 10,000 parts, which makes 78 GiB.
	partBytes      = 8 << 20
	answerPatience = time.Minute
)

type bucket struct {
	url *url.URL
	// prefix is empty, or ends in a slash.
	name, prefix, region string
	client               minio.Core
}

func parseBucket(where string) (*bucket, error) {
	u, err := url.Parse(where)
	if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.Hostname() == "" || u.User != nil || u.Fragment != "" {
		return nil, errForm
	}
	query, err := url.ParseQuery(u.RawQuery)
	// A client that knows the region asks nobody for it.
	b := &bucket{url: u, region: cmp.Or(query.Get("region"), s3utils.GetRegionFromURL(*u), "us-east-1")}
	if query.Del("region"); err != nil || len(query) > 0 {
		return nil, errForm
	}
	// A server may store a file under the clean path, and then list nothing under the one that was given.
	u.Path, u.RawPath = strings.TrimRight(path.Clean("/"+u.Path), "/")+"/", ""
	b.name, b.prefix, _ = strings.Cut(u.Path[1:], "/")
	if err := s3utils.CheckValidBucketName(b.name); err != nil {
		return nil, fmt.Errorf("%w: %w", errForm, err)
	}
	return b, nil
}

func openBucket(where string, means Means) (Place, error) {
	b, err := parseBucket(where)
	if err != nil {
		return nil, err
	}
	access, secret, err := means.Keys()
	if err != nil {
		return nil, err
	}
	client, err := minio.New(b.url.Host, &minio.Options{
		// Static keys: the library's other providers read the environment, or ask a cloud's metadata address.
		Creds:  credentials.NewStaticV4(access, secret, ""),
		Secure: b.url.Scheme == "https", Region: b.region, BucketLookup: minio.BucketLookupPath, MaxRetries: 3,
		Transport: &http.Transport{
			DialContext:         func(ctx context.Context, _, address string) (net.Conn, error) { return means.Dial(ctx, address) },
			TLSHandshakeTimeout: answerPatience, ResponseHeaderTimeout: answerPatience, IdleConnTimeout: 5 * time.Second, DisableCompression: true,
		},
	})
	if err != nil {
		return nil, err
	}
	client.SetS3EnableDualstack(false) // or it dials another name than the one that was allowed
	b.client.Client = client
	return b, nil
}

func (b *bucket) Locate(name string) string {
	u := *b.url
	u.Path += name
	return u.String()
}

func (b *bucket) Put(ctx context.Context, name string, write func(io.Writer) error, check func(io.Reader) error) error {
	// To Google the library streams the whole file in one request, and so has no sum to send ahead of it.
	options := minio.PutObjectOptions{PartSize: partBytes, SendContentMd5: !s3utils.IsGoogleEndpoint(*b.url), DisableContentSha256: true}
	err := piped(write, func(content io.Reader) error {
		_, err := b.client.Client.PutObject(ctx, b.name, b.prefix+name, content, -1, options)
		return err
	})
	if failed, is := errors.AsType[*url.Error](err); is { // Its file's name would make one fault look like many.
		return fmt.Errorf("cannot reach %s: %w", b.url.Host, failed.Err)
	} else if err != nil {
		return err
	}
	stored, err := b.Get(ctx, name)
	if err == nil {
		err = errors.Join(check(stored), stored.Close())
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), answerPatience)
		defer cancel()
		return errors.Join(err, b.Remove(ctx, name))
	}
	return nil
}

func (b *bucket) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	content, _, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	return content, err
}

func (b *bucket) List(ctx context.Context, prefix string) (names []string, _ error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + prefix}) {
		if object.Err != nil {
			return nil, object.Err
		}
		names = append(names, strings.TrimPrefix(object.Key, b.prefix))
	}
	return names, ctx.Err()
}

func (b *bucket) Remove(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})
}

func (b *bucket) Sweep(ctx context.Context, prefix string, abandoned func(string) bool) error {
	// One page will do, since each backup sweeps.
	found, err := b.client.ListMultipartUploads(ctx, b.name, b.prefix+prefix, "", "", "", 1000)
	for _, upload := range found.Uploads {
		// SeaweedFS lists a plus in the folder's name as a space, so only the file's name is taken from it.
		if name := path.Base(upload.Key); abandoned(name) {
			err = errors.Join(err, b.client.AbortMultipartUpload(ctx, b.name, b.prefix+name, upload.UploadID))
		}
	}
	return err
}
