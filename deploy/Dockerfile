# From the repository's root: docker build -f deploy/Dockerfile -t fanout .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
COPY cmd cmd
COPY internal internal
RUN CGO_ENABLED=0 go build -trimpath -o /fanout ./cmd/fanout

# The shell is for the step that founds a cluster in Kubernetes.
FROM busybox:stable
COPY --from=build /fanout /usr/local/bin/fanout
RUN mkdir /data && chown 65534:65534 /data
USER 65534:65534
VOLUME /data
EXPOSE 9090
ENTRYPOINT ["fanout"]
CMD ["up", "--dir", "/data/cluster", "--listen", "0.0.0.0:9090"]
