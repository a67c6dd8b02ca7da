// Watches one channel with a growing number of viewers, over WHEP or the browser protocol, and decrypts all media.
// compare_whep.py runs it.
//
// Usage: peer_viewers URL AUTHORITY_FILE SERVER_PROCESS_ID VIEWER_COUNT...
package main

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/pion/ice/v2"
	"github.com/pion/webrtc/v3"
)

const settlingTime = 2 * time.Second
const measurementTime = 3 * time.Second
const joinInterval = 2 * time.Millisecond
const joinTimeout = 15 * time.Second
const bundleMessageType = 22

// A frame's spread is the time from its arrival at the first viewer to its arrival at another.
var statistics struct {
	sync.Mutex
	firstArrivals map[uint64]time.Time
	spreads       []float64
	byteCount     int
}

func requireValue[Value any](value Value, err error) Value {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func recordFrame(frameID uint64, size int) {
	now := time.Now()
	statistics.Lock()
	defer statistics.Unlock()
	if _, isKnown := statistics.firstArrivals[frameID]; !isKnown {
		statistics.firstArrivals[frameID] = now
	}
	statistics.spreads = append(statistics.spreads, now.Sub(statistics.firstArrivals[frameID]).Seconds())
	statistics.byteCount += size
}

func startWhepViewer(target *url.URL) {
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetInterfaceFilter(func(name string) bool { return name == "lo" })
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	var media webrtc.MediaEngine
	requireSuccess(media.RegisterDefaultCodecs())
	api := webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithMediaEngine(&media))
	connection := requireValue(api.NewPeerConnection(webrtc.Configuration{}))
	requireValue(connection.AddTransceiverFromKind(webrtc.RTPCodecTypeVideo,
		webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly}))
	connection.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
		packet := make([]byte, 1500)
		for frameSize := 0; ; {
			size, _, err := track.Read(packet)
			requireSuccess(err)
			frameSize += size
			if hasMarker := packet[1]&0x80 != 0; hasMarker {
				recordFrame(uint64(binary.BigEndian.Uint32(packet[4:])), frameSize)
				frameSize = 0
			}
		}
	})
	gathering := webrtc.GatheringCompletePromise(connection)
	requireSuccess(connection.SetLocalDescription(requireValue(connection.CreateOffer(nil))))
	<-gathering
	response := requireValue(
		http.Post(target.String(), "application/sdp", strings.NewReader(connection.LocalDescription().SDP)))
	defer response.Body.Close()
	requireSuccess(connection.SetRemoteDescription(webrtc.SessionDescription{
		Type: webrtc.SDPTypeAnswer, SDP: string(requireValue(io.ReadAll(response.Body)))}))
}

func startWebSocketViewer(target *url.URL, authorities *x509.CertPool) {
	connection := requireValue(tls.Dial("tcp", target.Host, &tls.Config{RootCAs: authorities}))
	fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"+
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
		target.RequestURI(), target.Host)
	reader := bufio.NewReader(connection)
	requireValue(http.ReadResponse(reader, nil))
	readNumber := func(byteCount int) (number int) {
		for ; byteCount > 0; byteCount-- {
			number = number<<8 | int(requireValue(reader.ReadByte()))
		}
		return number
	}
	go func() {
		for {
			// A viewer that the edge refuses or drops lowers frames_per_s.
			if _, err := reader.Peek(2); err != nil {
				return
			}
			size := readNumber(2) & 0x7f
			if size == 126 {
				size = readNumber(2)
			} else if size == 127 {
				size = readNumber(8)
			}
			// The frame header, and a bundle's index.
			var head [16]byte
			if size >= len(head) {
				copy(head[:], requireValue(reader.Peek(len(head))))
			}
			requireValue(reader.Discard(size))
			if binary.LittleEndian.Uint16(head[6:]) == bundleMessageType {
				recordFrame(binary.LittleEndian.Uint64(head[8:]), size)
			}
		}
	}()
}

func readCpuTime(processID string) (total time.Duration) {
	for _, path := range requireValue(filepath.Glob("/proc/" + processID + "/task/*/schedstat")) {
		fields := strings.Fields(string(requireValue(os.ReadFile(path))))
		total += time.Duration(requireValue(strconv.Atoi(fields[0])))
	}
	return total
}

func takeStatistics() ([]float64, int) {
	statistics.Lock()
	defer statistics.Unlock()
	spreads, byteCount := statistics.spreads, statistics.byteCount
	statistics.spreads, statistics.byteCount = nil, 0
	return spreads, byteCount
}

func main() {
	target, serverID := requireValue(url.Parse(os.Args[1])), os.Args[3]
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(requireValue(os.ReadFile(os.Args[2])))
	statistics.firstArrivals = map[uint64]time.Time{}
	viewerCount := 0
	for _, argument := range os.Args[4:] {
		joinTimer := time.AfterFunc(joinTimeout, func() {
			fmt.Printf("viewer_count=%s did not join within timeout=%s\n", argument, joinTimeout)
			os.Exit(0)
		})
		for ; viewerCount < requireValue(strconv.Atoi(argument)); viewerCount++ {
			time.Sleep(joinInterval)
			if target.Scheme == "wss" {
				startWebSocketViewer(target, authorities)
			} else {
				startWhepViewer(target)
			}
		}
		joinTimer.Stop()
		time.Sleep(settlingTime)
		takeStatistics()
		startCpuTime := readCpuTime(serverID)
		time.Sleep(measurementTime)
		spreads, byteCount := takeStatistics()
		cpuTime := readCpuTime(serverID) - startCpuTime
		sort.Float64s(spreads)
		viewerSeconds := float64(viewerCount) * measurementTime.Seconds()
		fmt.Printf("viewer_count=%d cores=%.2f frames_per_s=%.1f kbps=%.0f spread_p99_ms=%.0f\n", viewerCount,
			cpuTime.Seconds()/measurementTime.Seconds(), float64(len(spreads))/viewerSeconds,
			float64(byteCount)/125/viewerSeconds, 1000*spreads[len(spreads)*99/100])
	}
}
