// Delays the TCP writes of a process as a tunnelled network does. See README.md.
#define _GNU_SOURCE
#include <errno.h>
#include <math.h>
#include <poll.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

// The CPU time of a write, the time for which it occupies the link, and its delay after that.
enum { WRITE_NS = 100000, LINK_PACKET_NS = 100000, LINK_BYTE_NS = 6, DELAY_NS = 1200000, MEAN_JITTER_NS = 300000 };

struct packet {
    struct packet *next;
    int64_t due_ns;
    int descriptor;
    size_t size;
    char bytes[];
};

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t has_packet = PTHREAD_COND_INITIALIZER;
static struct packet *head, **tail = &head;
static int64_t link_free_ns;
static pid_t sender_pid;

static int64_t read_time_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000LL + time.tv_nsec;
}

static void send_packet(const struct packet *packet) {
    for (size_t offset = 0; offset < packet->size;) {
        ssize_t count = send(packet->descriptor, packet->bytes + offset, packet->size - offset, MSG_NOSIGNAL);
        if (count >= 0) {
            offset += count;
            continue;
        }
        if (errno != EAGAIN) return;
        struct pollfd request = {.fd = packet->descriptor, .events = POLLOUT};
        pthread_mutex_unlock(&mutex);
        poll(&request, 1, 10);
        pthread_mutex_lock(&mutex);
    }
}

static void *run_sender(void *unused) {
    pthread_mutex_lock(&mutex);
    for (;;) {
        while (!head) pthread_cond_wait(&has_packet, &mutex);
        struct packet *packet = head;
        struct timespec due = {packet->due_ns / 1000000000, packet->due_ns % 1000000000};
        pthread_mutex_unlock(&mutex);
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, NULL);
        pthread_mutex_lock(&mutex);
        send_packet(packet);
        if (!(head = packet->next)) tail = &head;
        free(packet);
    }
    return unused;
}

ssize_t writev(int descriptor, const struct iovec *parts, int part_count) {
    int domain;
    if (getsockopt(descriptor, SOL_SOCKET, SO_DOMAIN, &domain, &(socklen_t){sizeof domain}) || domain == AF_UNIX) {
        return syscall(SYS_writev, descriptor, parts, part_count);
    }
    // The packets of all connections share one queue, which a paused receiver must not block.
    if (poll(&(struct pollfd){.fd = descriptor, .events = POLLOUT}, 1, 0) == 0) {
        errno = EAGAIN;
        return -1;
    }
    size_t size = 0;
    for (int index = 0; index < part_count; index++) size += parts[index].iov_len;
    struct packet *packet = calloc(1, sizeof *packet + size);
    for (int index = 0; index < part_count; index++) {
        memcpy(packet->bytes + packet->size, parts[index].iov_base, parts[index].iov_len);
        packet->size += parts[index].iov_len;
    }
    int64_t end_ns = read_time_ns() + WRITE_NS;
    while (read_time_ns() < end_ns) {}

    pthread_mutex_lock(&mutex);
    if (!sender_pid) {
        srand48(sender_pid = getpid());
        pthread_create(&(pthread_t){0}, NULL, run_sender, NULL);
    }
    link_free_ns = (link_free_ns > end_ns ? link_free_ns : end_ns) + LINK_PACKET_NS + LINK_BYTE_NS * size;
    packet->due_ns = link_free_ns + DELAY_NS - (int64_t)(MEAN_JITTER_NS * log(1 - drand48()));
    packet->descriptor = descriptor;
    *tail = packet;
    tail = &packet->next;
    pthread_cond_signal(&has_packet);
    pthread_mutex_unlock(&mutex);
    return size;
}

// A queued packet must not reach a later connection with the same descriptor.
int close(int descriptor) {
    if (sender_pid == getpid()) {
        pthread_mutex_lock(&mutex);
        for (struct packet *packet = head; packet; packet = packet->next) {
            if (packet->descriptor == descriptor) packet->descriptor = -1;
        }
        pthread_mutex_unlock(&mutex);
    }
    return syscall(SYS_close, descriptor);
}
