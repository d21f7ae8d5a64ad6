"""Copy one HTTP request from a Unix socket to standard output, and answer 504 as a proxy would.

Usage: record_request.py SOCKET_PATH
"""

import socket
import sys

listener = socket.socket(socket.AF_UNIX)
listener.bind(sys.argv[1])
listener.listen()
connection = listener.accept()[0]
reader, header, body_length = connection.makefile("rb"), b"", 0
while (line := reader.readline()).strip():
    header += line
    if line.lower().startswith(b"content-length:"):
        body_length = int(line.split(b":")[1])
sys.stdout.buffer.write(header + line + reader.read(body_length))
sys.stdout.buffer.flush()
connection.sendall(b"HTTP/1.1 504 Gateway Timeout\r\nContent-Length: 0\r\n\r\n")
