// Runs the Go rule natively. ProcessOracle.java describes the protocol.
package main

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"os"
	"tenantrules/profiled"
)

func appendFrame(answer []byte, frameType byte, bytes []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(answer, frameType), uint32(len(bytes))), bytes...)
}

func exitOnError(_ int, err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	requests := bufio.NewReaderSize(os.Stdin, 1<<16)
	var factor uint64
	var key string
	var state, output, answer []byte
	for header := make([]byte, 5); ; {
		if _, err := io.ReadFull(requests, header); err != nil {
			return
		}
		bytes := make([]byte, binary.BigEndian.Uint32(header[1:]))
		exitOnError(io.ReadFull(requests, bytes))
		switch header[0] {
		case 'M':
			exitOnError(fmt.Sscanf(string(bytes), "stops\n%d", &factor))
		case 'K':
			key, state = string(bytes), nil
		case 'I':
			if state, output = profiled.TrackStops(factor, key, bytes, state); output != nil {
				answer = appendFrame(answer, 'O', output)
			}
		default:
			exitOnError(os.Stdout.Write(appendFrame(answer, 'S', state)))
			answer = nil
		}
	}
}
