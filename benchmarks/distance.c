// Makes the processes of one machine far apart, for kernels without netem. Linux only, and it needs CAP_NET_ADMIN.
//
//     distance DEVICE ROUND_TRIP_MS JITTER_MS LOSS_PERCENT [CORES PACKET_US STOLEN_PERCENT]
//
// It reads a TUN device, and gives each packet back after half a round trip with its two addresses swapped. So a process that
// dials the device's far address reaches a listener on this machine. A connection's packets stay in order.
// SIGUSR1 starts a census of a rehearsal's segments, and SIGUSR2 prints it. TLS hides their kinds, but their sizes tell.
// The first CORES cores share a cost for each packet, as a virtual machine pays its tunnel, and each loses a part of its time.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { QUEUES = 4, FLOWS = 1 << 16, STEP_NS = 200000, STEPS = 1 << 13, PROTOCOL = 9, UDP = 17, SOURCE = 12, DESTINATION = 16, PORTS = 20 };

struct packet {
    struct packet *next;
    size_t size;
    unsigned char bytes[];
};

// Packets wait in a wheel with one list for each step of time.
struct queue {
    int device;
    struct packet *first[STEPS], *last[STEPS];
    int64_t latest_of_flow[FLOWS];
};

static double one_way_ms, jitter_ms, loss, packet_ns_each, stolen;
static atomic_long carried, lost;

// A rehearsal's validators listen from FIRST_PORT up, for peers on the even ports and for clients on the odd ones.
enum { FIRST_PORT = 7000, LAST_PORT = 9999, WAYS = 3, KINDS = 10 };
static const char *const ways[WAYS] = {"to validators", "to clients", "between peers"};
static const char *const kinds[KINDS] = {"datagram", "SYN, FIN or RST", "bare ACK", "to 34 bytes", "to 63", "to 399", "to 699", "to 1,999", "to 9,999", "larger"};
static const size_t largest[KINDS] = {0, 0, 0, 34, 63, 399, 699, 1999, 9999, SIZE_MAX};
static atomic_long census[WAYS][KINDS];

static void classify(const unsigned char *bytes, size_t size) {
    const unsigned char *tcp = bytes + PORTS;
    int from = tcp[0] << 8 | tcp[1], to = tcp[2] << 8 | tcp[3], listener = to >= FIRST_PORT && to <= LAST_PORT ? to : from;
    int kind = bytes[PROTOCOL] == UDP ? 0 : tcp[13] & 7 ? 1 : 2;
    while (kind > 1 && size - PORTS - 4 * (tcp[12] >> 4) > largest[kind]) {
        kind++;
    }
    census[listener % 2 == 0 ? 2 : listener == from][kind]++;
}

static int64_t ns_on(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static int64_t step_now(void) {
    return ns_on(CLOCK_MONOTONIC) / STEP_NS;
}

static void *take_toll(void *core) {
    cpu_set_t only = {};
    CPU_SET((intptr_t) core, &only);
    sched_setaffinity(0, sizeof only, &only);
    for (int64_t began = ns_on(CLOCK_MONOTONIC);; nanosleep(&(struct timespec){0, 10 * STEP_NS}, NULL)) {
        int64_t owed = carried * packet_ns_each + (ns_on(CLOCK_MONOTONIC) - began) * stolen;
        while (ns_on(CLOCK_THREAD_CPUTIME_ID) < owed) {}
    }
}

static void hold(struct queue *queue, const unsigned char *bytes, size_t size, int64_t due) {
    struct packet *packet = malloc(sizeof *packet + size);
    *packet = (struct packet){.size = size};
    memcpy(packet->bytes, bytes, size);
    // The checksums do not depend on the addresses' order.
    memcpy(packet->bytes + SOURCE, bytes + DESTINATION, 4);
    memcpy(packet->bytes + DESTINATION, bytes + SOURCE, 4);
    uint32_t ports;
    memcpy(&ports, bytes + PORTS, 4);
    int64_t *latest = &queue->latest_of_flow[ports * 2654435761u >> 16];
    *latest = due > *latest ? due : *latest;
    int at = *latest % STEPS;
    *(queue->first[at] ? &queue->last[at]->next : &queue->first[at]) = packet;
    queue->last[at] = packet;
}

static void *carry(void *argument) {
    struct queue *queue = argument;
    unsigned char bytes[1 << 16];
    unsigned short dice[3] = {queue->device, getpid(), time(NULL)};
    prctl(PR_SET_TIMERSLACK, 1000);
    for (int64_t step = step_now();; nanosleep(&(struct timespec){0, STEP_NS}, NULL)) {
        for (ssize_t size; (size = read(queue->device, bytes, sizeof bytes)) > 0;) {
            classify(bytes, size);
            if (erand48(dice) < loss) {
                lost++;
            } else {
                hold(queue, bytes, size, step_now() + (one_way_ms + erand48(dice) * jitter_ms / 2) * 1e6 / STEP_NS);
            }
        }
        for (int64_t now = step_now(); step < now; step++) {
            for (struct packet **first = &queue->first[step % STEPS], *packet; (packet = *first); free(packet)) {
                *first = packet->next;
                carried += write(queue->device, packet->bytes, packet->size) > 0;
            }
        }
    }
}

int main(int count, char **words) {
    if (count != 5 && count != 8) {
        fputs("usage: distance DEVICE ROUND_TRIP_MS JITTER_MS LOSS_PERCENT [CORES PACKET_US STOLEN_PERCENT]\n", stderr);
        return 2;
    }
    one_way_ms = atof(words[2]) / 2, jitter_ms = atof(words[3]), loss = atof(words[4]) / 100;
    sigset_t end;
    sigemptyset(&end);
    sigaddset(&end, SIGTERM);
    sigaddset(&end, SIGUSR1);
    sigaddset(&end, SIGUSR2);
    pthread_sigmask(SIG_BLOCK, &end, NULL);
    for (int i = 0; i < QUEUES; i++) {
        struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE};
        strncpy(request.ifr_name, words[1], IFNAMSIZ - 1);
        struct queue *queue = calloc(1, sizeof *queue);
        queue->device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
        pthread_t thread;
        if (ioctl(queue->device, TUNSETIFF, &request) < 0 || pthread_create(&thread, NULL, carry, queue)) {
            perror("distance");
            return 1;
        }
    }
    for (intptr_t core = 0; count == 8 && core < atoi(words[5]); core++) {
        packet_ns_each = atof(words[6]) * 1000 / atoi(words[5]), stolen = atof(words[7]) / 100;
        pthread_create(&(pthread_t){0}, NULL, take_toll, (void *) core);
    }
    for (int got; sigwait(&end, &got) == 0 && got != SIGTERM; fflush(stdout)) {
        for (int way = 0; way < WAYS; way++) {
            for (int kind = 0; kind < KINDS; kind++) {
                long seen = atomic_exchange(&census[way][kind], 0);
                if (got == SIGUSR2 && seen > 0) {
                    printf("%9ld %s, %s\n", seen, ways[way], kinds[kind]);
                }
            }
        }
    }
    printf("%ld packets carried, and %ld lost\n", carried, lost);
}
