package model

import (
	"bytes"
	"strconv"
)

const deviceTimeHead = `{"device_seconds":`

// DeviceTime is the payload of a result which says for how much longer the device has worked on a timed command.
func DeviceTime(seconds float64) []byte {
	return append(strconv.AppendFloat([]byte(deviceTimeHead), seconds, 'f', 6, 64), '}')
}

// IsDeviceTime reports whether a result of a timed command is that, and no shot or row.
func (it *Item) IsDeviceTime() bool { return bytes.HasPrefix(it.Payload, []byte(deviceTimeHead)) }
