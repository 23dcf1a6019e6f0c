# An image with a shell. `make dist` builds one without, and needs no Docker.
# From the repository's root: docker build -f deploy/Dockerfile -t fanout .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
COPY LICENSE CHANGELOG.md ./
COPY cmd cmd
COPY deploy deploy
COPY internal internal
RUN go run ./deploy/dist -arch "$(go env GOARCH)" && tar -xf dist/*.tar.gz -C dist --strip-components 1

FROM busybox:stable
COPY --from=build /src/dist/fanout /usr/local/bin/fanout
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
RUN mkdir /data && chown 65534:65534 /data
USER 65534:65534
VOLUME /data
EXPOSE 9090
ENTRYPOINT ["fanout"]
CMD ["up", "--dir", "/data/cluster", "--listen", "0.0.0.0:9090"]
