# A failover at the full peak
